"""A spoiler changes a true record of a scenario in one way, and names the check or exemption that must catch it.

No two recordings are alike. So a spoiler builds its victim, or picks it by what the check itself needs of it, and takes
for granted only what a record must have to pass the checks. It never counts on which of two clients was quicker.
"""

SPOILERS = []


def caught_by(check: str, scenario: str = "smallest"):
    def register(spoil):
        SPOILERS.append((check, scenario, spoil))
        return spoil

    return register

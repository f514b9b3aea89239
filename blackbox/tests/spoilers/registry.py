"""A spoiler changes a true record of a scenario in one way, and names the check or exemption that must catch it."""

SPOILERS = []


def caught_by(check: str, scenario: str = "smallest"):
    def register(spoil):
        SPOILERS.append((check, scenario, spoil))
        return spoil

    return register

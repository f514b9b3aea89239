"""A spoiler changes a true record in one way, and names the check that must catch it."""

SPOILERS = []


def caught_by(check: str):
    def register(spoil):
        SPOILERS.append((check, spoil))
        return spoil

    return register

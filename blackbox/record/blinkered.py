"""A payee's reader from which validator 0 hides its whole log, while it goes on voting for payers."""

from ..nowhere import nowhere
from .observers import Observers
from .session import Session


class Blinkered:
    def __init__(self, session: Session, observers: Observers):
        self.session, self.observers = session, observers

    async def open(self) -> None:
        others = [{}] * (len(self.session.network.validators) - 1)
        network = self.session.network_with("blinkered", validators=[{"address": nowhere()}, *others], archives=None)
        await self.observers.follow("blinkered", "follow", network=network)

    async def run(self) -> None:
        pass

    async def close(self) -> None:
        pass

"""A cut that auditors on different machines each make alone, and that comes out the same."""

import asyncio
import base64
from typing import Any

from ..journal import SECOND, now
from ..protocol.log import Record, Seal
from ..protocol.network import Network
from ..protocol.wire import decode
from .http import call

PAGE = 100
POLL_S = 0.2
# A log that has not reached the cut's time after this long is taken to have ended.
PATIENCE_S = 20


async def _insist(url: str, key: str) -> Any:
    while key not in (body := (await call("GET", url)).body):
        await asyncio.sleep(POLL_S)
    return body[key]


async def cut_before(network: Network, archive: int, time: int) -> dict[str, Any]:
    """Each validator's last seal before `time`, in the form that `audit --cut` takes."""
    url, give_up_at = network.archives[archive], now() + PATIENCE_S * SECOND
    logs = await _insist(f"{url}/v1/status", "validators")
    while any(log["head"] < time for log in logs) and now() < give_up_at:
        await asyncio.sleep(POLL_S)
        logs = await _insist(f"{url}/v1/status", "validators")

    async def head(validator: int, end: int) -> dict[str, Any] | None:
        for first in range(end - PAGE, -PAGE, -PAGE):
            page = await _insist(f"{url}/v1/validators/{validator}/log?limit={PAGE}&from={max(0, first)}", "records")
            for seal, _ in (decode(base64.b64decode(record), Record.decode) for record in reversed(page)):
                if seal.timestamp < time:
                    return Seal.to_json(seal)
        return None

    heads = await asyncio.gather(*(head(log["index"], log["next"]) for log in logs))
    return {"network": network.id.hex(), "heads": heads}

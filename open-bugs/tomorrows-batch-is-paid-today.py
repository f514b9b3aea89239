"""A pain.001 asks for execution at tomorrow's local midnight, written as a DtTm with another offset, as a program that writes UTC does.
Only the first ten characters are read, so it is paid today. Breaks F64 (future dates are refused).
`--control` writes the same moment with the local offset, and is refused."""

from datetime import datetime, timedelta, timezone
from zoneinfo import ZoneInfo

from outside_rig import *


def story():
    os.environ["TZ"] = zone = next(it for it in ("Europe/Berlin", "Asia/Tokyo") if datetime.now(ZoneInfo(it)).hour < 22)
    office = Office()
    due = (datetime.now(ZoneInfo(zone)) + timedelta(days=1)).replace(hour=0, minute=0, second=0, microsecond=0)
    text = (due if CONTROL else due.astimezone(timezone.utc)).isoformat()
    ran, has = office.pay(pain001(group("wage", f"<DtTm>{text}</DtTm>")))
    if has:
        raise Bug(
            f"{text} is tomorrow in {zone}, and was paid {(due.timestamp() - time.time()) / 3600:.1f} hours early"
        )
    return "the file was refused"


main(story)

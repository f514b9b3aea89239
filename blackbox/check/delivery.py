"""Tills that hear from delivery nodes."""

from collections import Counter
from collections.abc import Iterator

from ..journal import indexes
from .history import History
from .liveness import LIMIT, circumstances, deadline_for, outages
from .registry import SLOW, STUCK, check


@check("D32")
def a_till_shows_each_sale_once_whatever_its_delivery_nodes_do(h: History) -> Iterator[str]:
    names = {shop["account"]: shop["name"] for shop in h.events["shopfront"]}
    real = Counter((str(sale.payee), id) for id, sale in h.confirmed.items() if not sale.is_cancel)
    real = Counter(sale for sale in real if sale[0] in names)
    shown = Counter((taking["account"], taking["id"]) for taking in h.events["taking"])
    for account, id in (shown - real) + (real - shown):
        yield f"{names[account]} showed {id} {shown[account, id]} times"


@check("B6 D41", SLOW)
def a_till_shows_a_sale_a_second_after_its_payer_has_the_receipt(h: History) -> Iterator[str]:
    """That is promised against one node that hangs or lies, and any number that are down."""
    shops = {shop["account"]: shop for shop in h.events["shopfront"]}
    shown = {taking["id"]: taking["at"] for taking in reversed(h.events["taking"])}
    down = [(fault.start, fault.end) for fault in h.faults if any("delivery" in node for node in fault.nodes)]
    hung = [(f.start, f.end) for f in h.faults if f.kind == "pause" and len(indexes(f.nodes, "delivery")) > 1]
    for sale in (sale for sale in h.events["sold"] if sale["id"] in shown):
        shop, took = shops[sale["account"]], shown[sale["id"]] - sale["at"]
        if shop["is_lied_to"] and any(start - LIMIT <= sale["at"] for start, _ in down):
            continue
        frozen = [e["at"] for e in h.events["till frozen"] if e["account"] == sale["account"]]
        due = int(max([sale["at"], *frozen, *(end for start, end in hung if start - LIMIT <= sale["at"])]))
        if shown[sale["id"]] > deadline_for(due, outages(h)):
            yield f"{shop['name']} took {took // 1000} ms {circumstances(h, sale['at'])}"


@check("D32", STUCK)
def the_delivery_nodes_really_lied(h: History) -> Iterator[str]:
    lied_to = {event["account"] for event in h.events["false page"]}
    for shop in (shop for shop in h.events["shopfront"] if shop["is_lied_to"] and shop["account"] not in lied_to):
        yield f"{shop['name']} never met its trick"

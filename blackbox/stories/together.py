"""Other stories all at once on one network, while it is upgraded, keys and operators change, and nodes are cut off.

A seed draws when each begins, the operators' steps and the cuts. Each story still gives its own verdict.
"""

import asyncio
import contextlib
import copy
import os
import random
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from ..journal import OVERTIME_S, SECOND, now
from ..record.customer import deposit
from ..rig import Node, Rig, amending, packets, planned
from ..rig.handover import Handover
from . import banks, offices, outflow, returns, tokens
from .registry import Telling, story
from .stage import Broken, Stage, comes_true

PARTS = (
    banks.limits_and_closings_outlast_a_banks_disks,
    offices.a_batch_pays_each_row_once,
    offices.a_cut_off_gives_one_statement,
    offices.a_shops_server_is_safe_to_ask_again,
    offices.several_tills_agree_with_the_money,
    returns.a_victims_money_is_returned_once,
    tokens.each_token_does_only_its_job,
)
# These need every node to have been upgraded.
LATER_PARTS = (outflow.a_bad_banks_debt_has_a_bound,)
SEED_OFFSET = int(os.environ.get("TOGETHER_SEED_OFFSET", 0))
BEGIN_WITHIN_S = 40
# As docs/operations.md has it. Each witness and its validator come before these.
UPGRADED_IN_TURN = ("gateway", "bank", "delivery", "archive")
# How many of a role may be cut off together. Two validators are more than f, and two archives a majority.
MOST_CUT = {"validator": 2, "witness": 1, "gateway": 1, "archive": 2, "bank": 1, "delivery": 2}


class Part(Stage):
    """The stage as one story sees it. It has an Alice and a Bob of its own, and leaves the faults to the whole."""

    is_always_upset = True

    def __init__(self, whole: Stage, telling: Telling, chance: random.Random) -> None:
        vars(self).update(vars(whole))
        self.telling, self.name, self.chance, self.sales = telling, telling.__name__, chance, []
        self.accounts: dict[str, str] = {}

    def wallet(self, name: str) -> tuple[str, Path]:
        return super().wallet(f"{self.name}-{name}")

    async def account(self, name: str) -> str:
        return self.accounts[name]

    @contextlib.asynccontextmanager
    async def upset(self, *roles: str) -> AsyncIterator[None]:
        yield

    async def command(self, *arguments: Any, **how: Any) -> dict[str, Any]:
        """A story's first steps meet the faults too, so it does as an error says."""
        deadline = now() + OVERTIME_S * SECOND
        while True:
            try:
                return await super().command(*arguments, **how)
            except Broken as failure:
                if not any(words in str(failure) for words in ("retry later", "catching_up")) or now() > deadline:
                    raise
            await asyncio.sleep(0.2)

    async def open(self) -> None:
        for bank, name in enumerate(("alice", "bob")):
            created = await self.command("wallet", "create", *self.wallet(name), "--bank", bank)
            self.accounts[name] = created["account"]
            await deposit(self.session, created["account"], "opening", offices.START)

    async def tell(self) -> str:
        await asyncio.sleep(self.chance.uniform(0, BEGIN_WITHIN_S))
        try:
            return await self.telling(self)
        except Broken as failure:
            raise Broken(f"{self.name}: {failure}") from None


def start_older_and_apart(rig: Rig) -> None:
    programs = rig.tallyline, rig.lab
    rig.tallyline, rig.lab = rig.older, rig.older.with_name(rig.lab.name)
    planned.start(rig, 6, planned.Shape(deliveries=2, is_apart=True))
    rig.tallyline, rig.lab = programs
    rig.may_lack_a_quorum = True
    # So that an operator's commands find them from outside their namespaces.
    for validator in rig.named("validator"):
        config = Path(validator.argv[-1])
        config.write_text(config.read_text().replace("0.0.0.0", urlsplit(validator.http).hostname or ""))


async def restart(stage: Stage, node: Node) -> None:
    """Nothing is awaited while it is down, so no story meets it half done."""
    start = now()
    stage.rig.kill([node])
    stage.rig.start([node])
    stage.rig.note_fault("restart", [node], start, now())
    await stage.ready(node)


async def upgrade(stage: Stage, node: Node) -> None:
    node.argv[node.argv.index(node.role) - 1] = str(stage.rig.tallyline)
    await restart(stage, node)


async def change_key(stage: Stage, node: Node) -> None:
    """Operators amend with the older program until a quorum of validators has been upgraded."""
    rig = copy.copy(stage.rig)
    if sum(str(rig.tallyline) in it.argv for it in stage.named("validator")) < stage.session.network.quorum.alpha:
        rig.tallyline = rig.older
    if node.role == "validator":
        return await asyncio.to_thread(amending.change_key, rig, node)
    await asyncio.to_thread(amending.publish_bank_key, rig, node, 3600)
    await restart(stage, node)


async def hand_over(stage: Stage, node: Node) -> None:
    handover = await asyncio.to_thread(Handover, stage.rig, node.index, f"newcomer-{node.index}")
    await asyncio.to_thread(handover.carry_out, copies_for_witness=node.index % 2 == 0)
    await stage.ready(*handover.nodes)


async def operate(stage: Stage, chance: random.Random) -> str:
    nodes = [node for index in range(6) for role in ("witness", "validator") for node in stage.named(role, index)]
    nodes += [node for role in UPGRADED_IN_TURN for node in stage.named(role)]
    steps: list[tuple[Callable[[Stage, Node], Awaitable[None]], Node]] = [(upgrade, node) for node in nodes]
    renewed = [it for role in ("validator", "bank") for it in chance.sample(stage.named(role), chance.randint(1, 2))]
    # Only once it has been upgraded: a bank of the last release exits if it starts with a new key while cut off.
    for node in renewed:
        steps.insert(chance.randint(steps.index((upgrade, node)) + 1, len(steps)), (change_key, node))
    # Earlier releases cannot read a handover.
    steps += [(hand_over, left := chance.choice(stage.named("validator")))]
    for step, node in steps:
        await asyncio.sleep(chance.uniform(0, 1))
        await step(stage, node)
    later = [await telling(stage) for telling in LATER_PARTS]
    done = f"every node was upgraded, {', '.join(map(str, renewed))} got new keys, and {left} a new operator"
    return "; ".join([done, *later])


async def cut_off(stage: Stage, role: str, chance: random.Random, is_over: Callable[[], bool]) -> None:
    """Half of the time clients still reach them, and so are answered by nodes that are behind."""
    while not await comes_true(is_over, chance.uniform(2, 10)):
        nodes, start = chance.sample(stage.named(role), chance.randint(1, MOST_CUT[role])), now()
        with packets.losing(stage.rig, nodes, 100, spares_clients=chance.random() < 0.5):
            await asyncio.sleep(chance.uniform(0.5, 6))
        stage.rig.note_fault("cut", nodes, start, now())
        await stage.ready(*nodes)


@story(
    "B18 D3 D25 D26 D28 D32 D33 D34 D37 D45 D53 D54 D55 D59 D61 D65 D66 D67 D68",
    variants=("1", "2", "3"),
    is_in_ci=False,
    shapes_packets=True,
    start=start_older_and_apart,
)
async def features_together(stage: Stage, variant: str) -> str:
    seed = int(variant) + SEED_OFFSET

    def chance(of: str) -> random.Random:
        return random.Random(f"{seed} {of}")

    parts = [Part(stage, telling, chance(telling.__name__)) for telling in PARTS]
    await asyncio.gather(*(part.open() for part in parts))
    async with stage.trading(20):
        told = asyncio.gather(operate(stage, chance("operators")), *(part.tell() for part in parts))
        await asyncio.gather(told, *(cut_off(stage, role, chance(role), told.done) for role in MOST_CUT))
    for archive in stage.named("archive"):
        await stage.audit(archive)
    return f"with seed {seed}, " + "; ".join(told.result())

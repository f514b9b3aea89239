// What a pass says about removals.

import { ok } from "node:assert/strict";
import { test } from "node:test";
import type { Network } from "../src/protocol/network.js";
import { lacksARemoval, type Pass } from "../src/protocol/pass.js";

function lacks(micros: bigint, ...amendments: object[]): boolean {
  const network = { amendments: amendments.map((amendment) => ({ amendment })) } as unknown as Network;
  return lacksARemoval(network, { expiresAt: 1_800_000_000_000_000n + micros } as Pass);
}

test("the clock of an earlier release is not taken for a count of removals", () => {
  ok(lacks(500n));
  for (let second = 1n; second < 60n; second++) ok(!lacks(second * 1_000_000n + 500n), `second ${second}`);
});

test("a move counts as no removal, and a return keeps the count", () => {
  for (const [role, version, suspended, removals] of [
    ["archive", 3, false, 0n],
    ["gateway", 1, true, 0n],
    ["delivery", 3, true, 1n],
    ["auditor", 16, false, 1n],
    ["archive", 17, true, 2n],
  ] as const) {
    const amendment = { node: { role }, version, suspended };
    ok(!lacks(1n + removals, amendment) && lacks(2n + removals, amendment), `${role} at ${version}`);
  }
});

// The retry rule, in virtual time.

import { deepEqual, rejects } from "node:assert/strict";
import { test } from "node:test";
import { hex } from "@scure/base";
import { Courier, decode, Payment } from "@tallyline/sdk";
import { cases, network } from "./vectors.js";

test("a third gateway is asked within the second when two hang", async (t) => {
  let nowMs = 0;
  const copies: string[] = [];
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => nowMs);
  t.mock.method(globalThis, "fetch", (url: string) => {
    copies.push(`${nowMs} ${url.replace("/v1/payments?attempt=", " ")}`);
    return new Promise(() => {});
  });
  const courier = new Courier(network, { gateways: ["a", "b", "c"], archives: [] });
  const [payment, stop] = [
    decode(Payment, hex.decode(cases("payments.jsonl")[0].bytes)),
    new AbortController(),
  ];
  const delivery = courier.deliver(payment, { signal: stop.signal });
  while (nowMs < 2000) {
    nowMs += 25;
    t.mock.timers.tick(25);
  }
  stop.abort();
  await rejects(delivery);
  deepEqual(copies, ["0 a first", "600 b retry", "775 c retry", "1550 a backlog"]);
});

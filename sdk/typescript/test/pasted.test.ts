import { deepEqual, equal } from "node:assert/strict";
import { test } from "node:test";
import { hex } from "@scure/base";
import {
  Network,
  parseAddress,
  parseId,
  parseRequest,
  requestUri,
  SecretKey,
  showReference,
} from "@tallyline/sdk";
import { proofBytes } from "../src/protocol/pasted.js";
import { appearance } from "../src/protocol/reference.js";
import { cases, network, outcome, read } from "./vectors.js";

const readers: Record<string, (given: { text: string; saved: string; bytes: string }) => object> = {
  address: ({ text }) => ({ same_as: parseAddress(text) }),
  id: ({ text }) => ({ same_as: parseId(text) }),
  request: ({ text }) => ({ same_as: requestUri(network, parseRequest(network, text)) }),
  proof: ({ saved }) => ({ bytes: hex.encode(proofBytes(hex.decode(saved))) }),
  reference: ({ bytes }) => ({
    appearance: appearance(hex.decode(bytes)),
    shown: showReference(hex.decode(bytes)),
  }),
};

test("what people paste, scan and save", () => {
  for (const { kind, name, expect, ...given } of cases("pasted.jsonl"))
    deepEqual(
      outcome(() => readers[kind]?.(given)),
      expect,
      `${kind}: ${name}`,
    );
});

test("a network file and a seed as an editor saves them", () => {
  equal(Network.fromToml(`\ufeff${read("network.toml").replaceAll("\n", "\r\n")}`).id, network.id);
  const key = SecretKey.generate();
  equal(new SecretKey(`\ufeff${key.seed().toUpperCase()}\r\n`).publicKey, key.publicKey);
});

import { deepEqual, equal, ok } from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { hex } from "@scure/base";
import {
  accountOf,
  decode,
  encode,
  Network,
  order,
  Payment,
  parseAccount,
  parseRequest,
  Quorum,
  referenceFor,
  requestUri,
  SecretKey,
  signPayment,
  timeliness,
  type Verdict,
  verifyAmendment,
  verifyPayment,
  verifyProof,
} from "@tallyline/sdk";
import { Path, pathRoot, treeRoot } from "../src/protocol/merkle.js";
import { keepReference } from "../src/protocol/payback.js";
import { nonceFor } from "../src/protocol/request.js";
import { signatureHolds } from "../src/protocol/signature.js";
import { cases, network, outcome, read } from "./vectors.js";

const number = (time: bigint | null) => (time === null ? null : Number(time));

test("network files", () => {
  for (const { name, toml, expect } of cases("networks.jsonl")) {
    const made = outcome(() => Network.fromToml(toml));
    deepEqual(
      "id" in made ? { id: made.id, quorum: made.quorum.size, fatal: made.quorum.fatal } : made,
      expect,
      name,
    );
  }
  for (const text of ["", "name = ", 'name = "x"\nvalidators = [1]\nbanks = [1]']) {
    deepEqual(
      outcome(() => Network.fromToml(text)),
      { error: "malformed" },
    );
  }
});

test("requests' references", () => {
  for (const { label, random, expect } of cases("references.jsonl")) {
    equal(referenceFor(label, Buffer.from(random, "hex")), expect);
  }
});

test("keeps", () => {
  for (const { id, reference, expect } of cases("keeps.jsonl"))
    equal(keepReference(id ?? undefined, Buffer.from(reference)), expect);
});

test("requests' nonces", () => {
  for (const { seed, amount, label, expect } of cases("nonces.jsonl"))
    equal(Buffer.from(nonceFor(new SecretKey(seed), BigInt(amount), label)).toString("hex"), expect);
});

test("timely and late receipts", () => {
  for (const { validators, byzantine, omission, votes, expires_at, expect } of cases("timeliness.jsonl")) {
    equal(
      timeliness(new Quorum(validators, byzantine, omission), votes.map(BigInt), BigInt(expires_at)),
      expect,
    );
  }
});

test("payment requests", () => {
  for (const { name, uri, expect } of cases("requests.jsonl")) {
    const read = outcome(() => {
      const request = parseRequest(network, uri);
      const { payee, amount, reference, expiresAt } = request;
      return {
        payee,
        amount: String(amount),
        reference,
        expires_at: Number(expiresAt),
        uri: requestUri(network, request),
      };
    });
    deepEqual(read, expect, name);
  }
  deepEqual(
    [1250n, 5n].map((amount) => network.format(amount)),
    ["12.50 EUR", "0.05 EUR"],
  );
});

test("addresses", () => {
  for (const { name, address, expect } of cases("addresses.jsonl")) {
    deepEqual(
      outcome(() => parseAccount(address)),
      expect,
      name,
    );
    if (!expect.error) equal(accountOf(expect.bank, expect.key), address, name);
  }
});

test("amendments", () => {
  for (const { name, signed, expect } of cases("amendments.jsonl")) {
    const amended = Network.fromToml(read("network.toml"));
    const taken = outcome(() => {
      amended.amend(signed);
      equal(amended.bank(signed.amendment.bank).key, signed.amendment.key);
      equal(
        amended.refusal(signed.amendment.bank, 0)?.code,
        signed.amendment.suspended ? "suspended" : undefined,
      );
      return { digest: verifyAmendment(amended, signed), id: amended.id };
    });
    deepEqual(taken, expect, name);
  }
  for (const junk of [null, {}, { amendment: { network: network.id }, signatures: [null] }]) {
    deepEqual(
      outcome(() => network.amend(junk as never)),
      { error: "malformed" },
    );
  }
});

test("signatures", () => {
  for (const { name, key, label, digest, signature, holds } of cases("signatures.jsonl")) {
    equal(signatureHolds(key, label, digest, signature), holds, `${name}: ${signature}`);
  }
});

test("Merkle trees", () => {
  for (const { name, leaves, root, paths } of cases("merkle.jsonl")) {
    equal(treeRoot(leaves), root, name);
    for (const [index, path] of paths.entries())
      equal(pathRoot(decode(Path, hex.decode(path)), leaves[index]), root, name);
  }
});

test("payments are judged alike", () => {
  for (const { name, bytes, expect } of cases("payments.jsonl")) {
    deepEqual(
      outcome(() => ({ id: verifyPayment(network, decode(Payment, hex.decode(bytes))) })),
      expect,
      name,
    );
  }
});

test("signing the same terms gives the same bytes", () => {
  for (const { name, bytes, terms, seed } of cases("payments.jsonl").filter(({ seed }) => seed)) {
    const payment = signPayment(network, new SecretKey(seed), {
      ...terms,
      offset: BigInt(terms.offset),
      amount: BigInt(terms.amount),
      floor: BigInt(terms.floor),
      issuedAt: BigInt(terms.issued_at),
      reference: hex.decode(terms.reference),
      allowance: { ...terms.allowance, limit: BigInt(terms.allowance.limit) },
    });
    equal(hex.encode(encode(Payment, payment)), bytes, name);
  }
});

function summary(proved: Verdict) {
  const { verdict } = proved;
  if (verdict === "convicted") return { verdict, validator: proved.validator, offence: proved.offence };
  if (verdict === "dead") return { verdict, id: proved.id };
  const { id, timestamp, sway } = proved;
  return { verdict, id, timestamp: number(timestamp), min: number(sway.min), max: number(sway.max) };
}

test("receipts, proofs of death and evidence", () => {
  for (const { name, bytes, expect } of [...cases("proofs.jsonl"), ...cases("packed.jsonl")]) {
    deepEqual(
      outcome(() => summary(verifyProof(network, hex.decode(bytes)))),
      expect,
      name,
    );
  }
});

test("a receipt with a bit changed, or cut short, is refused with a typed error", () => {
  const good = hex.decode(cases("proofs.jsonl").find(({ name }) => name.includes("both forms")).bytes);
  for (let at = 0; at < good.length; at += 5) {
    const changed = good.map((byte, index) => (index === at ? byte ^ (1 << (at % 8)) : byte));
    for (const bytes of [changed, good.subarray(0, at)])
      ok("error" in outcome(() => verifyProof(network, bytes)), `${at}`);
  }
});

test("bounds", () => {
  for (const { byzantine, omission, expect, ...given } of cases("bounds.jsonl")) {
    const votes = given.votes.map((vote: number | null) => (vote === null ? null : BigInt(vote)));
    const [quorum, heads] = [new Quorum(votes.length, byzantine, omission), given.heads.map(BigInt)];
    const { min, max } = quorum.sway(votes, heads);
    const times = { confirmed: quorum.confirmed(votes), min, max, past_perfect: quorum.pastPerfect(heads) };
    const plain = Object.entries(times).map(([name, time]) => [name, number(time)]);
    deepEqual({ quorum: quorum.size, ...Object.fromEntries(plain) }, expect);
  }
  equal(order({ min: 1n, max: 2n }, { min: 3n, max: null }), "before");
  equal(order({ min: 3n, max: null }, { min: 1n, max: 2n }), "after");
  equal(order({ min: 1n, max: 3n }, { min: 3n, max: 4n }), "concurrent");
});

test("a key that is logged shows no secret", () => {
  const key = SecretKey.generate();
  equal(JSON.stringify(key), JSON.stringify({ publicKey: key.publicKey }));
  ok(!/seed/i.test(inspect(key, { showHidden: true })));
});

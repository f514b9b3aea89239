// A bundle's payments, as a plain list or in the compact form that gateways send (protocol §5).

import { ensure } from "../error.js";
import { Account } from "./account.js";
import { Allowance } from "./allowance.js";
import { bytes, type Codec, fixed, list, optional, signature, struct, U64_MAX, u16, u64 } from "./codec.js";
import { MAX_LIFETIME, MAX_REFERENCE_BYTES, Payment, PlainAllowance, type Terms } from "./payment.js";
import { least } from "./range.js";

const [PAYER, WHOLE_ALLOWANCE, PAYEE, RUN, KNOWN, DEADLINE, REFERENCE, UNUSED] = [
  1, 2, 4, 8, 16, 32, 64, 128,
];

const Plain = list(Payment);
const Head = struct({ count: u16, network: fixed(4) });
const Always = struct({ offset: u64, amount: u64, delay: u64, salt: fixed(16), signature });
const Run = optional(fixed(16));

/** It reads both forms, and writes the plain one. */
export const Body: Codec<Payment[]> = {
  write: Plain.write,
  read(input) {
    if (input.bytes[input.at] !== 0) return Plain.read(input);
    input.take(1);
    const { count, network } = Head.read(input);
    ensure(count > 0, "malformed", "the body has no payments");
    const payments: Payment[] = [];
    while (payments.length < count) {
      const [last, [flags = 0]] = [payments.at(-1)?.terms, input.take(1)];
      const field = <T>(flag: number, codec: Codec<T>, otherwise: T | undefined): T => {
        const value = flags & flag ? codec.read(input) : otherwise;
        ensure(value !== undefined, "malformed", "the first payment of a body lacks its payer or its payee");
        return value;
      };
      ensure(
        flags < UNUSED && (flags & (PAYER | WHOLE_ALLOWANCE)) !== WHOLE_ALLOWANCE,
        "malformed",
        "unknown flags",
      );
      const { delay, signature, ...always } = Always.read(input);
      const issuedAt = BigInt.asUintN(64, (last?.issuedAt ?? 0n) + (delay % 2n ? -(delay + 1n) : delay) / 2n);
      const terms: Terms = {
        format: 2,
        network,
        issuedAt,
        ...always,
        payer: field(PAYER, Account, last?.payer),
        allowance: field(PAYER, flags & WHOLE_ALLOWANCE ? Allowance : PlainAllowance, last?.allowance),
        payee: field(PAYEE, Account, last?.payee),
        run: field(RUN, Run, last?.run ?? null),
        known: field(KNOWN, u64, always.offset),
        deadline: field(DEADLINE, u64, least(issuedAt + MAX_LIFETIME, U64_MAX)),
        reference: field(REFERENCE, bytes, new Uint8Array()),
      };
      ensure(terms.reference.length <= MAX_REFERENCE_BYTES, "malformed", "a reference is too long");
      payments.push({ terms, signature });
    }
    return payments;
  },
};

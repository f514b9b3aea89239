/** Every refusal of the SDK's own, and every problem that a server reports. */
export class TallylineError extends Error {
  override readonly name = "TallylineError";

  constructor(
    /** A stable name in snake case, such as `too_few_votes`. */
    readonly code: string,
    message: string,
    /** Whether the same call may succeed later. */
    readonly retry = false,
    /** The rest of a server's problem document. Nothing in it has been checked. */
    readonly members: Record<string, unknown> = {},
  ) {
    super(message);
  }
}

/** Refuses bad input, for good. */
export function ensure(holds: unknown, code: string, message: string): asserts holds {
  if (!holds) throw new TallylineError(code, message);
}

const BANK_REFUSALS = {
  unknown_bank: "the payer's or the payee's bank is not known to have been added to the network",
  suspended: "the payer's bank is suspended",
  forged_allowance: "the bank's signature on the allowance does not hold",
  over_quota: "the payer's bank has as many accounts and holes as validators keep for one bank",
  unknown_key: "the allowance names a key that its bank is not known to have",
  over_limit: "the payer's bank has too little left of what its customers may pay to other banks in an hour",
};

/** Why validators give a valid payment no vote for now. */
export type BankRefusal = keyof typeof BANK_REFUSALS;

/** The reason in a gateway's `bank_refused`, if it is a known one. A server's own words never reach the payer's message. */
export function bankRefusalIn({ code, members: { reason } }: TallylineError): BankRefusal | undefined {
  return Object.keys(BANK_REFUSALS).find((it): it is BankRefusal => code === "bank_refused" && it === reason);
}

/** The waiting ended, and the payment did not: it is saved, and may still go through until its deadline. */
export class TimedOut extends TallylineError {
  constructor(
    /** The payment. `wallet.fate(id)` tells how it ends. */
    readonly id: string,
    /** Why a gateway last said that validators refuse it. That is no proof, and the payment may go through all the same. */
    readonly refusal?: BankRefusal,
  ) {
    const why = refusal ? `; validators are said to refuse it for now, since ${BANK_REFUSALS[refusal]}` : "";
    const advice =
      "so do not pay the bill another way: `wallet.fate(id)`, or the same call again, tells how it ends";
    super("timed_out", `payment ${id} has no receipt yet and may still go through, ${advice}${why}`, true);
  }
}

/** The bill's payment can never be confirmed, and the wallet will not sign it again unasked. */
export class Died extends TallylineError {
  constructor(
    readonly id: string,
    /** The proof of death, which `verifyProof` checks. */
    readonly proof: Uint8Array,
  ) {
    super("dead", `payment ${id} can never be confirmed`);
  }
}

/** This wallet has no saved receipt for the bill, because of `cause`, and cannot say that the bill is unpaid. */
export class Unknown extends TallylineError {
  constructor(
    override readonly cause: TallylineError,
    /** A payment that may be for the bill, if that is the reason. */
    readonly id?: string,
    /** Whether this key may read the archives no more. */
    isShutOut = false,
    /** The reason, if it is not a payment. */
    doubt = "too few archives have shown all that the account has paid",
  ) {
    const why = id ? `payment ${id} may be for it` : doubt;
    super(
      "unknown",
      `do not pay the bill another way, but ask ${isShutOut ? "with the account's current key" : "again"}: ${why}. On this device: ${cause.message}`,
      !isShutOut,
    );
  }
}

/** The journal's own error, such as a full disk's, has stopped a wallet or a till. */
export class NotSaved extends TallylineError {
  constructor(override readonly cause: unknown) {
    super("not_saved", `the journal cannot be written (${cause}); mend that, and open it again`, true);
  }
}

/** The wallet was closed during a call. The same call is safe once it has been opened again. */
export class Closed extends TallylineError {
  constructor(
    /** The call's payment, which is saved and may still go through. */
    readonly id: string,
  ) {
    super(
      "closed",
      `the wallet is closed, and payment ${id} may still go through; open it and ask again`,
      true,
    );
  }
}

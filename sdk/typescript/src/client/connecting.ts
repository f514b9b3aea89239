// Why `fetch` could not connect, as far as the platform tells. A browser tells nothing.

/** It is not imported, so that no bundler looks for it. */
const net = globalThis.process?.getBuiltinModule?.("node:net");
/** Longer than any round trip on which a payment can be made. */
const LONGEST_ATTEMPT_MS = 2000;

type Cause = { code?: unknown; message?: unknown; errors?: { code?: unknown }[] };
const causeOf = (error: unknown): Cause | undefined => (error as { cause?: Cause } | undefined)?.cause;

const NOBODY_THERE =
  /^(ECONNREFUSED|ENOTFOUND|EAI_AGAIN|ENETUNREACH|EHOSTUNREACH|ETIMEDOUT|UND_ERR_CONNECT_TIMEOUT|bad port)$/;

/** Whether a busy server has shut the call out before the handshake, or the call has reached no server. Often that is not known. */
export function fateOfCall(error: unknown): "shut" | "unreachable" | undefined {
  const code = String(causeOf(error)?.code ?? causeOf(error)?.message);
  if (code === "ERR_SSL_TLSV1_ALERT_INTERNAL_ERROR") return "shut";
  return NOBODY_THERE.test(code) || globalThis.navigator?.onLine === false ? "unreachable" : undefined;
}

/** The error with its cause, since Node says only "fetch failed". */
export function explain(error: unknown): string {
  const code = causeOf(error)?.code;
  return typeof code === "string" ? `${error} (${code})` : `${error}`;
}

/**
 * Node abandons each of a name's addresses but the last after 250 ms, so from far away it may reach none. Once that has happened, every
 * address is given longer. The setting is the whole process's, and so is left alone until then.
 */
export function allowForDistance(error: unknown): void {
  const isAbandoned = causeOf(error)?.errors?.some((it) => it.code === "ETIMEDOUT");
  if (isAbandoned && net && net.getDefaultAutoSelectFamilyAttemptTimeout() < LONGEST_ATTEMPT_MS)
    net.setDefaultAutoSelectFamilyAttemptTimeout(LONGEST_ATTEMPT_MS);
}

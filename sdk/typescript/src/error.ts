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

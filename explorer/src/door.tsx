// What a closed network shows this visitor, and where to give a pass.

import { useState } from "preact/hooks";
import { archive, usePolled } from "./archive.js";
import { date, shortAddress } from "./format.js";
import { changePass, ownAccount, pass } from "./pass.js";

export function Door() {
  return (
    <section class="card door" aria-label="Pass">
      {pass ? <Holder expiresAt={pass.expiresAt} /> : <Stranger />}
    </section>
  );
}

function Holder({ expiresAt }: { expiresAt: bigint }) {
  const { error } = usePolled(archive.pass, 5000);
  return (
    <>
      {error ? (
        <span role="alert">{error.message}</span>
      ) : (
        <span>
          Your pass shows{" "}
          {ownAccount ? (
            <a href={`#${ownAccount}`}>the payments of {shortAddress(ownAccount)}</a>
          ) : (
            "every payment"
          )}
          , until {date(Number(expiresAt))}.
        </span>
      )}
      <button type="button" onClick={() => changePass("")}>
        <u>Forget the pass</u>
      </button>
    </>
  );
}

function Stranger() {
  const [refusal, setRefusal] = useState("");
  const submit = (event: Event) => {
    event.preventDefault();
    try {
      changePass(String(new FormData(event.target as HTMLFormElement).get("pass")));
    } catch (error) {
      setRefusal((error as Error).message);
    }
  };
  return (
    <>
      <span>
        This network is closed, so you see only ids and its health. For more, paste what{" "}
        <code>tallyline pass</code> prints.
      </span>
      <form onSubmit={submit}>
        <input name="pass" type="password" aria-label="Your pass" placeholder="Pass" autocomplete="off" />
      </form>
      {refusal && <span role="alert">{refusal}</span>}
    </>
  );
}

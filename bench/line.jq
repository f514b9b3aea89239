# A report of `tallyline-lab run` on one line.
#
#   ms     the payer's p50/p99/slowest; then the payee's p99, and the p99 of the load generator's own lateness
#   us     CPU a payment in one validator/witness/gateway/reader/archive/the load generator or all phones
#   cores  of the busiest validator/reader
#   MiB    of a validator/reader/archive
#   till   with real clients: the till's p50/p99/slowest, then the p99 from a cold start/when connected/with a new allowance, and what the clients' threads were late by
#   each   with real clients: µs of a bank/a delivery node/all tills, and the requests/connections of an archive and of a gateway
#   splits the payments that took a later round, and their payers' p50/p99/slowest wait for a proof
#   dead   the honest payments that died of their deadlines, and over how many seconds the proofs came
#   vote   the longest that a validator took to vote after it was started again, in ms
#   after  among the payments that were due from the quorum's return on: the payer's p99/slowest, then the till's
#   slow   the payments that took over a second, and the second from which none did

def brief: if . == null then "-" elif . < 100 then (. * 10 | round) / 10 else round end;
def list(values): [values | brief | tostring] | join("/");
def slow_until: [.seconds[] | select(.due > 0 and (.max_ms // infinite) > 1000) | .at_s + 1] | max;

[
  "\($name): ms \(list(.p50_ms, .p99_ms, .max_ms)) payee \(.payee_p99_ms | brief) late \(.fleet_lateness.p99_ms | brief)",
  "us \(list(.cpu_us_per_payment | .validator, .witness, .gateway, .reader, .archive, .fleet // .phones))",
  "cores \([.busiest_cores | .validator, .reader | tostring] | join("/"))",
  "MiB \(list(.rss_mib | .validator, .reader, .archive | if . then round else . end))",
  (if .requests_per_payment then
    "till \(list(.till_latency | .p50_ms, .p99_ms, .max_ms)) \(list(.cold_latency.p99_ms, .connected_latency.p99_ms, .allowance_latency.p99_ms)) \(.till_lateness.p99_ms | brief)",
    "each \(list(.cpu_us_per_payment | .bank, .delivery, .tills))",
    list(.requests_per_payment.archive, .connections_per_payment.archive),
    list(.requests_per_payment.gateway, .connections_per_payment.gateway),
    "floors \(.floors_raised) errors \(.client_errors.count) wrong \(.wrong_answers.count)"
  else "hedges \(.hedges) busy \(.busy)" end),
  "violations \(.violations)",
  (.check.endings.splits | select(.count > 0) | "splits \(.count) ms \(list(.p50_ms, .p99_ms, .max_ms))"),
  (select(.honest_dead > 0) | "dead \(.honest_dead) in \(.died | [to_entries[] | select(.value > 0) | .key] | max - min + 1) s"),
  (.restarts // [] | select(length > 0) | "vote \(map(.first_vote_ms // "never") | max)"),
  (.after_outage // empty | "after \([.payer, .till // empty | list(.p99_ms, .max_ms)] | join(" "))"),
  (select(.over_1s > 0) | "slow \(.over_1s) until \(slow_until)"),
  (select(.till_over_1s > 0) | "till-slow \(.till_over_1s)"),
  (select($status != "0")
    | "FAILED unconfirmed \(.honest - .honest_confirmed) readers \([.honest - .readers[].confirmed])"
      + " archives \([.honest - .archives[].confirmed]) crashed \(.crashed)")
] | join(" ")

//! The report for people.

use std::fmt::{Display, Formatter, Result};

use super::{Archived, ByRole, Clients, Quantiles, Reader, Recovery, Report, Scheme};
use crate::check::{Endings, Verdict, Waits};

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let Self { tally, elapsed_s, over_1s, .. } = self;
        let (confirmed, honest) = (tally.honest_confirmed, tally.honest);
        writeln!(
            f,
            "confirmed     {confirmed} of {honest} honest in {elapsed_s} s; {over_1s} took over 1 s"
        )?;
        writeln!(f, "payer         {}; worst second's p99 {}", self.payer, ms(self.worst_second_p99_ms))?;
        if tally.standalone > 0 {
            let bytes = self.receipt_bytes.unwrap_or(0);
            writeln!(f, "stand-alone   {}; receipts of {bytes} bytes", self.standalone_latency)?;
        }
        self.scheme.iter().try_for_each(|scheme| scheme.fmt(f))?;
        if let Some(Recovery { at_s, due, payer, till }) = &self.after_outage {
            writeln!(f, "after outage  {due} payments were due from second {at_s}\n  payer       {payer}")?;
            till.iter().try_for_each(|till| writeln!(f, "  till        {till}"))?;
        }
        writeln!(f, "sent late by  {}", self.fleet_lateness)?;
        // Real wallets do not tell their caller of these.
        if self.scheme.as_ref().is_none_or(|scheme| scheme.clients.is_none()) {
            writeln!(
                f,
                "extra copies  {} hedges, {} retries, {} busy",
                tally.hedges, tally.retries, tally.busy
            )?;
        }
        if tally.hole_fills > 0 {
            writeln!(f, "hole fills    {} payments", tally.hole_fills)?;
        }
        if tally.from_archives > 0 {
            writeln!(f, "from archives {} proofs", tally.from_archives)?;
        }
        if let Some(flood) = &self.flood {
            writeln!(f, "flood         {:?}, {} a second", flood.kind, flood.per_second)?;
        }
        self.readers.iter().try_for_each(|reader| writeln!(f, "{reader}"))?;
        for Archived { confirmed, after_load_ms, .. } in &self.archives {
            writeln!(f, "archive       {confirmed} confirmed, {after_load_ms} ms after the load")?;
        }
        if let Some(slowest) =
            self.restarts.iter().map(|it| it.first_vote_ms).max_by_key(|ms| ms.unwrap_or(u64::MAX))
        {
            let (count, slowest) = (self.restarts.len(), ms(slowest.map(|ms| ms as f64)));
            writeln!(f, "restarts      {count}; the slowest voted after {slowest}")?;
        }
        writeln!(f, "µs a payment  {}", roles(&self.cpu_us_per_payment))?;
        writeln!(f, "most cores    {}", roles(&self.busiest_cores))?;
        writeln!(f, "MiB           {}", roles(&self.rss_mib))?;
        self.crashed.iter().try_for_each(|node| writeln!(f, "CRASHED       {node}"))?;
        match (&self.check, self.violations) {
            (Some(verdict), _) => verdict.fmt(f),
            (None, Some(violations)) => write!(f, "violations    {violations}, in the fleet's history alone"),
            (None, None) => write!(f, "violations    not checked"),
        }
    }
}

impl Display for Scheme {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let Self { banks, tills, accounts, till_payments, spent_again, spent_again_confirmed, .. } = self;
        let agreement =
            if self.tills_agree { "" } else { ", which are NOT those that payers have receipts for" };
        writeln!(f, "till          {}; {} took over 1 s", self.till_latency, self.till_over_1s)?;
        writeln!(f, "  after votes {}", self.till_after_votes)?;
        let legs = &self.till_way.all;
        if let [Some(feed), Some(check), Some(page), Some(till)] =
            [legs.feed_ms, legs.check_ms, legs.page_ms, legs.till_ms]
        {
            writeln!(f, "  after payer {}; {} hedged", legs.after_payer, legs.hedged)?;
            writeln!(f, "  mean legs   feed {feed} ms, node's check {check}, page {page}, till {till}")?;
        }
        writeln!(f, "  own threads {}", self.till_lateness)?;
        writeln!(f, "              {tills} tills verified {till_payments} payments{agreement}")?;
        writeln!(
            f,
            "spendable     {}; spent again {spent_again_confirmed} times of {spent_again}",
            self.credit_latency
        )?;
        writeln!(f, "funding       {banks} banks opened {accounts} accounts in {} ms", self.funding_ms)?;
        self.clients.iter().try_for_each(|clients| clients.fmt(f))?;
        match &self.books {
            None => writeln!(f, "books         not checked"),
            Some(books) if books.differences.is_empty() => {
                writeln!(f, "books         balance to the cent, over {} statements", books.statements)
            }
            Some(books) => books.differences.iter().try_for_each(|it| writeln!(f, "BOOKS DIFFER  {it}")),
        }
    }
}

impl Display for Clients {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let Self {
            requests_expired,
            requests_unpaid,
            new_allowances,
            payments_with_known,
            payments_with_floor,
            ..
        } = self;
        writeln!(f, "cold start    {}\nconnected     {}", self.cold_latency, self.connected_latency)?;
        writeln!(f, "new allowance {}", self.allowance_latency)?;
        writeln!(f, "opening       {}", self.opening_latency)?;
        writeln!(
            f,
            "expiry        {}; {requests_expired} of {requests_unpaid} unpaid requests",
            self.expiry_latency
        )?;
        writeln!(
            f,
            "payments with {new_allowances} a new allowance, {payments_with_known} a `known`, {payments_with_floor} a floor"
        )?;
        if let Some(traffic) = &self.traffic {
            writeln!(f, "floors        {} raised, after {} surveys", traffic.floors_raised, traffic.surveys)?;
            for (role, requests) in &traffic.requests_per_payment {
                let connections = traffic.connections_per_payment[role];
                writeln!(f, "one {role:9} {requests} requests and {connections} connections a payment")?;
                traffic.routes_per_payment[role]
                    .iter()
                    .try_for_each(|(route, mean)| writeln!(f, "  {mean:11.4} {route}"))?;
            }
        }
        if self.till_unsure > 0 {
            writeln!(f, "unsure        tills could not vouch for {} payments", self.till_unsure)?;
        }
        for (name, incidents) in [("errors", &self.client_errors), ("WRONG ANSWERS", &self.wrong_answers)] {
            if incidents.count > 0 {
                writeln!(
                    f,
                    "{name:13} {}, such as:\n  {}",
                    incidents.count,
                    incidents.examples.join("\n  ")
                )?;
            }
        }
        Ok(())
    }
}

impl Display for Reader {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let Self { confirmed, payee, past_perfect_lag, cores, received_mb_s, .. } = self;
        writeln!(f, "reader        {confirmed} confirmed, on {cores} cores and {received_mb_s} MB/s")?;
        write!(f, "  payee       {payee}\n  lag         {past_perfect_lag}")
    }
}

impl Display for Verdict {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let Self { readers, honest, honest_confirmed, unconverged, evidence, findings, census, .. } = self;
        if let Some(all) = census {
            let (receipts, sent, lacking) = (all.receipts, all.sent, all.unconverged);
            writeln!(f, "census        {receipts} of {sent} have a receipt, and readers lack {lacking}")?;
        }
        writeln!(f, "history       {honest_confirmed} of {honest} honest payments have a receipt")?;
        writeln!(f, "              {readers} readers lack {unconverged} confirmations between them")?;
        writeln!(f, "              evidence against {evidence:?}")?;
        self.endings.fmt(f)?;
        write!(f, "violations    {}", findings.violations)?;
        findings.examples.iter().try_for_each(|(promise, what)| write!(f, "\n  {promise:?}: {what}"))
    }
}

impl Display for Endings {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let Self { unended, late, expired, double_spends, splits, highest_round } = self;
        for (name, waits) in [("expired", expired), ("double spends", double_spends), ("splits", splits)] {
            if let Waits { count: count @ 1.., p50_ms, p99_ms, max_ms } = waits {
                writeln!(
                    f,
                    "{name:13} {count} ended: p50 {p50_ms:.0} ms, p99 {p99_ms:.0} ms, max {max_ms:.0} ms"
                )?;
            }
        }
        writeln!(
            f,
            "endings       {unended} never ended, {late} took over 5 s; the highest round was {highest_round}"
        )
    }
}

impl Display for Quantiles {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let [p50, p99, p999, max] = [self.p50_ms, self.p99_ms, self.p999_ms, self.max_ms].map(ms);
        write!(f, "p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}")
    }
}

fn ms(latency: Option<f64>) -> String {
    latency.map_or("∞".to_owned(), |ms| format!("{ms:.1} ms"))
}

fn roles(values: &ByRole) -> String {
    let measured = values.iter().filter_map(|(role, value)| Some(format!("{role} {}", (*value)?)));
    measured.collect::<Vec<_>>().join(", ")
}

use super::*;

const START: Timestamp = Timestamp(100_000_000);

fn waits(ms: impl IntoIterator<Item = u64>) -> Latencies {
    let mut waits = Latencies::default();
    ms.into_iter().for_each(|ms| waits.record(Duration::from_millis(ms)));
    waits
}

/// A fleet with `due` payments in one second, saved and read back.
fn fleet(second: u64, due: u64, waits: Latencies) -> Part {
    let tally = Tally { honest: due, honest_confirmed: waits.count(), ..Tally::default() };
    let seconds = [(100 + second, Second { due, waits })].into();
    let paid = Paid { start: START, end: Timestamp(102_000_000), seconds, tally, ..Paid::default() };
    serde_json::from_str(&serde_json::to_string(&Part::Paid(Box::new(paid))).unwrap()).unwrap()
}

#[test]
fn shards_merge_into_the_quantiles_of_the_whole_rounded_up() {
    let report = Report::merge(&[fleet(0, 900, waits(1..=900)), fleet(1, 100, waits(901..=1000))], None);
    let Quantiles { p50_ms, p99_ms, max_ms, .. } = report.payer;
    assert!((500.0..505.0).contains(&p50_ms.unwrap()) && (990.0..1000.0).contains(&p99_ms.unwrap()));
    assert_eq!((max_ms, report.over_1s, report.seconds.len()), (Some(1000.0), 0, 2));
    assert!(report.worst_second_p99_ms.unwrap() >= 999.0 && report.is_success());
}

#[test]
fn an_unanswered_payment_is_infinitely_slow() {
    let report = Report::merge(&[fleet(0, 990, waits([5; 990])), fleet(1, 10, waits([5; 8]))], None);
    assert_eq!((report.payer.p99_ms, report.payer.p999_ms, report.payer.max_ms), (Some(5.0), None, None));
    assert_eq!((report.worst_second_p99_ms, report.over_1s, report.is_success()), (None, 2, false));
}

#[test]
fn the_waits_after_an_outage_leave_out_the_backlog_and_count_what_a_till_never_heard() {
    let after = |due| {
        let heard = Heard { waits: [(100, waits([3000])), (101, waits([9]))].into(), ..Heard::default() };
        let sold = Part::Sold(Box::new(Sold { due, heard, ..Sold::default() }));
        let returned = Part::QuorumReturned(START + Duration::from_secs(1));
        let parts = [fleet(0, 1, waits([2000])), fleet(1, 1, waits([7])), sold, returned];
        let Recovery { at_s, payer, till, .. } = Report::merge(&parts, None).after_outage.unwrap();
        (at_s, payer.max_ms, till.unwrap().max_ms)
    };
    assert_eq!([after(2), after(3)], [(1, Some(7.0), Some(9.0)), (1, Some(7.0), None)]);
}

#[test]
fn the_payee_is_the_slowest_reader_and_what_it_missed_counts() {
    let reader =
        |waits| Part::Watched(Box::new(Watched { payee: [(100, waits)].into(), ..Watched::default() }));
    let with =
        |second| Report::merge(&[fleet(0, 10, waits([5; 10])), reader(waits([7; 10])), reader(second)], None);
    assert_eq!(with(waits([9; 10])).payee_p99_ms, Some(9.0));
    assert_eq!((with(waits([9; 9])).payee_p99_ms, with(waits([9; 9])).is_success()), (None, false));
}

#[test]
fn cost_is_the_mean_of_a_role_during_the_load_alone() {
    let node = |name: &str, cpu_us_a_second: u64| {
        let sample =
            |second: u64| Sample(Timestamp(second * 1_000_000), second * cpu_us_a_second, second << 20);
        (name.to_owned(), Samples([90, 99, 101, 103, 110].map(sample).into()))
    };
    let hosted =
        Hosted { nodes: [node("validator-0", 100), node("validator-1", 300)].into(), ..Hosted::default() };
    let report = Report::merge(&[fleet(0, 10, waits([5; 10])), Part::Hosted(hosted)], None);
    assert_eq!(
        (report.cpu_us_per_payment["validator"], report.rss_mib["validator"]),
        (Some(40.0), Some(103.0))
    );
    assert_eq!(report.cpu_us_per_payment["archive"], None);
}

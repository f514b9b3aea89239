use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::{BankIndex, Invalid};

use super::*;

const HEADER: &str = "at_us,payer,payee,amount,kind";

fn built_in(shape: Shape) -> BuiltIn {
    let (wallets, merchants) = (1_000_000, 1000);
    BuiltIn {
        rate: 5000.0,
        seconds: 4.0,
        wallets,
        merchants,
        shape,
        hot_share: 0.6,
        mischief_share: 0.0,
        scale: During::default(),
        copies: During::default(),
        is_funded_exactly: false,
        seed: 7,
    }
}

fn orders(source: &Source, shard: Shard) -> Vec<Order> {
    Workload::open(source, shard).unwrap().orders.collect()
}

fn trace(text: &str) -> Result<Vec<Order>, Usage> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    Ok(Workload::open(&Source::Trace(file.path().into()), Shard::WHOLE)?.orders.collect())
}

/// The share of the rows that have the commonest value.
fn top_share<T: Ord>(shape: Shape, value: impl Fn(Row) -> Option<T>) -> f64 {
    let mut counts = BTreeMap::new();
    built_in(shape).rows().filter_map(value).for_each(|value| *counts.entry(value).or_insert(0) += 1);
    f64::from(counts.into_values().max().unwrap_or(0)) / 20_000.0
}

#[test]
fn built_in_load_has_its_exact_rate_in_order_and_follows_its_seed() {
    let rows: Vec<_> = built_in(Shape::Uneven).rows().collect();
    assert!(rows.is_sorted_by_key(|row| row.at_us));
    for second in 0..4 {
        assert_eq!(rows.iter().filter(|row| row.at_us / 1_000_000 == second).count(), 5000);
    }
    assert!(built_in(Shape::Uneven).rows().eq(rows.clone()));
    assert!(BuiltIn { seed: 8, ..built_in(Shape::Uneven) }.rows().ne(rows));
    assert_eq!(BuiltIn { rate: 0.5, seconds: 10.0, ..built_in(Shape::Uneven) }.rows().count(), 5);
}

#[test]
fn a_stretch_of_the_load_can_have_another_rate_and_be_mostly_copies() {
    let (scale, copies) = ("1..3=1.5".parse().unwrap(), "2..4=80".parse().unwrap());
    let load = BuiltIn { scale, copies, ..built_in(Shape::Uneven) };
    let rows: Vec<_> = load.rows().collect();
    let due_in = |second| rows.iter().filter(move |row| row.at_us / 1_000_000 == second);
    assert_eq!([0, 1, 2, 3].map(|second| due_in(second).count()), [5000, 7500, 7500, 5000]);
    assert_eq!(load.count(), 25_000);
    assert!(due_in(1).all(|row| row.kind == Kind::Pay));
    for kind in [Kind::Resend, Kind::Hedge] {
        assert!((1800..2200).contains(&due_in(3).filter(|row| row.kind == kind).count()));
    }
    assert!("3..1=2".parse::<During>().is_err());
}

#[test]
fn each_shape_is_what_its_name_says() {
    let (payer, payee) = (|row: Row| Some(row.payer), |row: Row| Some(row.payee));
    assert!((0.003..0.01).contains(&top_share(Shape::Uneven, payer)));
    assert!((0.05..0.15).contains(&top_share(Shape::Uneven, payee)));
    assert!(top_share(Shape::HotPayer, payer) > 0.58);
    assert!(top_share(Shape::HotMerchant, payee) > 0.58);
    assert!(top_share(Shape::HotPair, payer) > 0.58 && top_share(Shape::HotPair, payee) > 0.5);
    assert!(top_share(Shape::HotGateway, |row| row.gateway) > 0.58);
    assert_eq!(top_share(Shape::NewPayers, payer), 1.0 / 20_000.0);
    let burst: Vec<_> = built_in(Shape::Burst).rows().collect();
    assert_eq!((burst.iter().filter(|row| row.at_us < 2_000_000).count(), burst.len()), (1, 10_001));
}

#[test]
fn shards_together_are_the_whole_load_and_share_no_payer() {
    let source = Source::BuiltIn(built_in(Shape::Uneven));
    let shards = ["1/3", "2/3", "3/3"].map(|shard| orders(&source, shard.parse().unwrap()));
    let payers = |orders: &[Order]| orders.iter().map(|order| order.row.payer).collect::<BTreeSet<_>>().len();
    let mut together = shards.concat();
    together.sort_by_key(|order| order.number);
    assert_eq!(together, orders(&source, Shard::WHOLE));
    assert_eq!(shards.iter().map(|shard| payers(shard)).sum::<usize>(), payers(&together));
    assert!(["4/3", "0/0", "1"].iter().all(|shard| shard.parse::<Shard>().is_err()));
}

#[test]
fn a_trace_funds_each_payer_exactly_and_each_kind_is_as_valid_as_it_should_be() {
    let rows = "0,1,2,10,pay,\n1,1,2,20,forged,\n2,1,2,5,forged,\n3,1,2,7,overdraft,3\n3,1,2,30,double_spend,\n\
                4,1,2,40,resend,\n5,9,1,3,overdraft,\n";
    let orders = trace(&format!("{HEADER},gateway\n{rows}")).unwrap();
    let places: Vec<_> = orders.iter().map(|order| (order.offset, order.limit)).collect();
    assert_eq!(places, [(0, 105), (10, 105), (10, 105), (99, 105), (10, 105), (40, 105), (0, 0)]);
    assert_eq!(orders[3].row.gateway, Some(3));

    let sample = Sample::new(1, 6);
    let banks = (0..).map(BankIndex).zip(sample.banks.clone()).collect();
    let (mut signer, mut signed) = (Signer::new(Arc::new(sample.network.clone()), banks, 1), Vec::new());
    orders.iter().for_each(|order| signer.sign(order, Sample::EPOCH, &mut signed));
    let verdicts: Vec<_> = signed.iter().map(|signed| signed.payment.verify(&sample.network).err()).collect();
    let [allowance, payment, unfunded] =
        [Invalid::ForgedAllowance, Invalid::ForgedPayment, Invalid::Unfunded].map(Some);
    assert_eq!(verdicts, [None, allowance, payment, unfunded, None, None, None, unfunded]);
    assert!(signed[4].payment.terms.overlaps(&signed[5].payment.terms) && signed[4].id != signed[5].id);
    assert!(signed.iter().all(|signed| Kind::of(&signed.payment.terms.reference) == Some(signed.kind)));
}

#[test]
fn a_bad_trace_is_refused_before_anything_is_sent() {
    let too_much = format!("0,1,2,{0},pay\n1,1,2,{0},pay", u64::MAX);
    for rows in
        ["5,1,2,3,pay\n4,1,2,3,pay", "0,1,2,3,steal", "0,1,2,0,pay", "0,1,2", "0,x,2,3,pay", &too_much]
    {
        assert!(trace(&format!("{HEADER}\n{rows}\n")).is_err(), "{rows}");
    }
    assert!(trace("0,1,2,3,pay\n").is_err());
    assert_eq!(trace(&format!("{HEADER},gateway\r\n0,1,2,3,pay\r\n")).unwrap().len(), 1);
}

#[test]
fn a_label_of_any_length_shows_its_kind() {
    for row in [0, 10_000, u32::MAX.into()] {
        assert_eq!(Kind::of(&Reference::new(Kind::Hedge.label(row).as_bytes()).unwrap()), Some(Kind::Hedge));
    }
}

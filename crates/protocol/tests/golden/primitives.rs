//! Network files, signatures and Merkle trees.

use serde_json::json;
use tallyline_protocol::merkle::Tree;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Amount, BankIndex, BankOutflow, Digest, Domain, Network, NetworkFile, Outflow, PublicKey, Signature,
    SignatureCheck,
};

use crate::{code, crafted, encoded, network, pin, pinned};

#[test]
fn networks() {
    assert_eq!(
        Network::from_toml(&pinned("network.toml", &network().to_toml())).unwrap().file(),
        network().file()
    );
    let case = |name: &str, intended: &str, change: fn(&mut NetworkFile)| {
        let mut file = Sample::new(2, 6).network.file().clone();
        change(&mut file);
        let expect = match Network::new(file.clone()) {
            Ok(made) => {
                json!({"id": made.id(), "quorum": made.quorum().size(), "support": made.quorum().support()})
            }
            Err(error) => json!({"error": code(error)}),
        };
        assert_eq!(expect["error"].as_str().unwrap_or("ok"), intended, "{name}");
        json!({"name": name, "toml": toml::to_string(&file).unwrap(), "expect": expect})
    };
    let cases = [
        case("six validators", "ok", |_| ()),
        case("a moved server keeps the id", "ok", |file| file.validators[0].address = "moved:1".into()),
        case("a name outside ASCII", "ok", |file| file.name = "Zürich".into()),
        case("silence instead of lies", "ok", |file| (file.byzantine, file.omission) = (0, 1)),
        case("one validator too few", "quorum", |file| file.validators.truncate(5)),
        case("no bank", "size", |file| file.banks.clear()),
        case("a bank with a link's key", "repeated_key", |file| {
            file.banks[0].key = file.validators[1].link_key
        }),
        case("amendments keep the id", "ok", |file| {
            let sample = Sample::new(2, 6);
            file.amendments =
                [0, 4].map(|bank| sample.signed(sample.amendment(BankIndex(bank), 1, true))).into()
        }),
        case("a shorter deadline changes the id", "ok", |file| file.times.longest_deadline_s = 300),
        case("a floor's age keeps the id", "ok", |file| file.times.floor_age_s = 5),
        case("a deadline of over an hour", "times", |file| file.times.longest_deadline_s = 3601),
        case("a weak key", "weak_key", |file| file.validators[2].key = PublicKey([0; 32])),
        case("a limit on outflow changes the id", "ok", |file| file.outflow = outflow(5000, &[])),
        case("so do founders' own limits", "ok", |file| {
            file.outflow = outflow(5000, &[(0, 1), (2, Outflow::MOST.0)])
        }),
        case("a limit of nothing", "outflow", |file| file.outflow = outflow(0, &[])),
        case("a limit for a bank that is no founder", "outflow", |file| {
            file.outflow = outflow(5000, &[(3, 1)])
        }),
        case("two limits for one bank", "outflow", |file| file.outflow = outflow(5000, &[(1, 1), (1, 2)])),
    ];
    pin("networks.jsonl", &cases);
}

fn outflow(an_hour: u64, banks: &[(u16, u64)]) -> Option<Outflow> {
    let own = |&(bank, an_hour)| BankOutflow { bank: BankIndex(bank), an_hour: Amount(an_hour) };
    Some(Outflow { an_hour: Amount(an_hour), banks: banks.iter().map(own).collect() })
}

#[test]
fn signatures() {
    let case = |name: &str, holds: bool, check: SignatureCheck| {
        assert_eq!(check.holds(), holds, "{name}");
        let SignatureCheck { key, domain, digest, signature } = check;
        let label = str::from_utf8(domain.label()).unwrap();
        json!({"name": name, "key": key, "label": label, "digest": digest, "signature": signature, "holds": holds})
    };
    let honest = crafted::honest(1);
    let mut off_curve = [0; 64];
    off_curve[0] = 2;
    let mut cases = vec![
        case("honest", true, honest),
        case("another label", false, SignatureCheck { domain: Domain::Seal, ..honest }),
        case("another digest", false, SignatureCheck { digest: Digest([2; 32]), ..honest }),
        case("s is not reduced", false, crafted::unreduced(honest)),
        case("R is off the curve", false, SignatureCheck { signature: Signature(off_curve), ..honest }),
        case(
            "A is off the curve",
            false,
            SignatureCheck { key: PublicKey(*off_curve.first_chunk().unwrap()), ..honest },
        ),
    ];
    let torsion = crafted::small_order_encodings();
    let point = |multiple, torsion| (multiple, crafted::point(multiple, torsion));
    let (key, commitment) = (point(7, torsion[2]), point(11, torsion[2]));
    for small in torsion {
        cases.extend([
            case("R has small order", true, crafted::check(key, point(0, small))),
            case("R has mixed order", true, crafted::check(key, point(11, small))),
            case("A has mixed order", true, crafted::check(point(7, small), commitment)),
            case("A is weak", false, crafted::check(point(0, small), commitment)),
        ]);
    }
    pin("signatures.jsonl", &cases);
}

#[test]
fn merkle_trees() {
    let case = |count: u8| {
        let leaves: Vec<_> = (0..count).map(|leaf| Digest([leaf + 1; 32])).collect();
        let tree = Tree::new(leaves.iter().copied());
        let paths: Vec<_> = (0..leaves.len()).map(|index| encoded(&tree.path(index))).collect();
        json!({"name": format!("{count} leaves"), "leaves": leaves, "root": tree.root(), "paths": paths})
    };
    pin("merkle.jsonl", &[0, 1, 2, 3, 4, 5, 6, 7, 13].map(case));
}

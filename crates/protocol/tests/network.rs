//! What a network file must not say, and what its id depends on.

use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Amendment, BankIndex, Network, NetworkError, NetworkFile, PublicKey, ServiceInfo};

fn changed(change: impl FnOnce(&mut NetworkFile)) -> Result<Network, NetworkError> {
    let mut file = Sample::new(1, 9).network.file().clone();
    change(&mut file);
    Network::new(file)
}

#[test]
fn unsafe_fault_limits_are_refused() {
    assert!(changed(|file| (file.byzantine, file.omission) = (1, 1)).is_ok());
    for limits in [(2, 0), (1, 2), (0, 3), (usize::MAX, usize::MAX)] {
        assert!(matches!(
            changed(|file| (file.byzantine, file.omission) = limits),
            Err(NetworkError::Quorum(_))
        ));
    }
    assert!(matches!(changed(|file| drop(file.validators.pop())), Err(NetworkError::Quorum(_))));
}

#[test]
fn repeated_and_weak_keys_are_refused() {
    let repeated = |outcome| matches!(outcome, Err(NetworkError::RepeatedKey(_)));
    assert!(repeated(changed(|file| file.validators[8].key = file.validators[0].key)));
    assert!(repeated(changed(|file| file.banks[1].key = file.validators[0].key)));
    assert!(repeated(changed(|file| file.validators[1].link_key = file.validators[1].key)));
    assert!(matches!(changed(|file| file.banks[0].key = PublicKey([0; 32])), Err(NetworkError::WeakKey(_))));
}

#[test]
fn the_id_binds_members_and_limits_but_not_addresses() {
    let id = |change: fn(&mut NetworkFile)| changed(change).unwrap().id();
    let original = id(|_| ());
    assert_ne!(id(|file| file.validators.swap(0, 1)), original);
    assert_ne!(id(|file| file.banks.swap(0, 1)), original);
    assert_ne!(id(|file| file.omission = 0), original);
    assert_eq!(id(|file| file.validators[0].address = "elsewhere:1".into()), original);
}

#[test]
fn the_text_reads_back_and_an_unknown_key_is_named() {
    let network = changed(|_| ()).unwrap();
    assert_eq!(Network::from_toml(&network.to_toml()).unwrap().id(), network.id());
    let error = Network::from_toml(&format!("quorum = 1\n{}", network.to_toml())).unwrap_err();
    assert!(error.to_string().contains("unknown field `quorum`"));
}

#[test]
fn a_slash_at_the_end_of_a_url_is_dropped() {
    let (sample, url) = (Sample::new(1, 6), || "https://north.example/tallyline/".to_owned());
    let (mut file, added) = (sample.network.file().clone(), BankIndex(sample.banks.len() as u16));
    (file.validators[0].http, file.banks[0].http) = (Some(url()), Some(url()));
    let service = |seed| ServiceInfo {
        name: String::new(),
        link_key: sample.wallet(seed).public(),
        address: String::new(),
        http: url(),
    };
    (file.gateways, file.archives) = (vec![service(0)], vec![service(1)]);
    file.amendments.push(sample.signed(Amendment { http: Some(url()), ..sample.amendment(added, 1, true) }));
    let network = Network::new(file).unwrap();
    let file = network.file();
    let optional = [&file.validators[0].http, &file.banks[0].http, &network.bank(added).unwrap().http];
    let urls = optional.into_iter().flatten().chain([&file.gateways[0].http, &file.archives[0].http]);
    assert_eq!(Vec::from_iter(urls), ["https://north.example/tallyline"; 5]);
}

use super::*;

#[test]
fn the_alarm_is_raised_by_a_flood_and_not_by_a_trickle() {
    let start = Instant::now();
    let mut alarm = Alarm::new(start);
    for second in 0..10 {
        alarm.handle_invalid(start + second * WINDOW, FLOOD);
        assert!(!alarm.is_raised(start + second * WINDOW));
    }
    alarm.handle_invalid(start + 9 * WINDOW, 1);
    assert!(alarm.is_raised(start + 10 * WINDOW) && !alarm.is_raised(start + 11 * WINDOW));
}

#[test]
fn credit_is_earned_by_receipts_and_a_forgery_undoes_many() {
    let mut credit = Credit::default();
    assert_eq!(credit.spend(1), 0);
    credit.handle_receipts(1);
    assert_eq!([credit.spend(5), credit.spend(5)], [5, 3]);
    credit.handle_receipts(30);
    credit.handle_invalid(1);
    assert_eq!(credit.spend(1), 0);
}

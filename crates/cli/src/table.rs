//! Tables for people, whose columns are as wide as their contents need.

/// A longer cell is cut short.
const MAX_CELL_CHARACTERS: usize = 256;

/// Which side of its column a cell keeps to.
#[derive(Clone, Copy)]
pub enum Align {
    Left,
    Right,
}

/// The lines of a table, its headings first. A cell may be a stranger's text, so it gets no say over the terminal.
pub fn lines<const N: usize>(
    columns: [(&str, Align); N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> Vec<String> {
    let tame = |cell: String| -> String {
        cell.chars().take(MAX_CELL_CHARACTERS).map(|it| if it.is_control() { ' ' } else { it }).collect()
    };
    let rows = rows.into_iter().map(|row| row.map(tame));
    let rows: Vec<_> = [columns.map(|(heading, _)| heading.to_owned())].into_iter().chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0));
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(widths).zip(columns).map(|((cell, width), (_, align))| match align {
            Align::Left => format!("{cell:<width$}"),
            Align::Right => format!("{cell:>width$}"),
        });
        cells.collect::<Vec<_>>().join("  ").trim_end().to_owned()
    };
    rows.iter().map(line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stranger_s_long_text_is_cut_short() {
        let lines = lines([("state", Align::Left)], [["x".repeat(70_000)]]);
        assert_eq!(lines[1].len(), MAX_CELL_CHARACTERS);
    }

    #[test]
    fn columns_stay_apart_and_in_line_at_any_size() {
        let columns = [("bank", Align::Left), ("paid", Align::Right), ("net", Align::Right)];
        let rows = [
            ["Å\n".into(), u128::MAX.to_string(), i128::MIN.to_string()],
            ["b".into(), "1".into(), "2".into()],
        ];
        let lines = lines(columns, rows);
        assert!(lines.iter().all(|line| line.split_whitespace().count() == 3), "{lines:#?}");
        assert!(lines.iter().all(|line| line.chars().count() == 4 + 2 + 39 + 2 + 40), "{lines:#?}");
    }
}

# A row with a stray comma was paid with its neighbour's amount

- **Found by:** a tester of the clients (a model).
- **How it showed:** a name `Smith, John` had no quotation marks, and the last column was empty. The staff number was paid as the amount, and the mended file then paid the wage too.
- **Cause:** cells beyond the header's were allowed if they were empty, and the comma had pushed an empty one there.
- **Fix:** no row may have more cells than the header. Allowing it where all rows are equally long was rejected: every name may have its comma.
- **Test:** two cases of `a_fault_names_its_row_and_its_cause`.
- **Cost:** a file whose rows end with a delimiter is refused, unless its header does too.
- **What no check can see:** a row that has a stray comma and also leaves out its last cell is a sound row, byte for byte.

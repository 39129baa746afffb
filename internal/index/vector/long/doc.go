// Package long does for vectors of any length what package nearest does for those of up to 64 dimensions: it finds
// the rows with the largest inner product among those that a filter allows. It takes nearest's filters, gives its
// hits, and knows nothing of access rules.
//
// A row is kept at two precisions. Its sketch, one bit a component, is in memory and is scanned to find the few rows
// worth a closer look. Its code, one byte a component, scores those, and is mapped from the segment's file if it has
// one.
//
// # What a row costs
//
// Vectors are turned by a fixed rotation. At 768 dimensions a row has these parts. The first three are in memory.
//
//	 104 bytes   a sketch, less the segment's mean               estimates 64 rows' scores at once
//	 128 bytes   a record: the sketch again, by itself           estimates one row's score
//	  97 bytes   a bit in each column: those signs once more     rules out 512 rows at once, in a wide search
//	 768 bytes   the code, with a typical error of 0.0003        scores the rows that those can't rule out
//	3072 bytes   the vector as it was given, among the content   near-duplicates, rebuilds and GetDocument
//
// A segment under 131,072 rows has no records or columns, and keeps its codes in memory. A merge holds the old and the new
// sketches, and streams the codes to disk.
//
// # A search
//
// A search reads the sketch of every row in its filter. A row is looked at more closely if its estimate comes within
// a margin of the kth best score so far. The higher that score, the fewer of a sketch's leading bits are read. Where
// the filter's rows lie close together, it reads only the columns of the query's largest components instead. Idle
// cores take shares of a wide search.
//
// The rotation alone decides an estimate's error, so a row has the same chance of being found whatever the other rows
// are like. No row is skipped for the company that it keeps: in so many dimensions, a group's centre says too little
// about its best row. docs/reference/long-vectors.md has measurements.
package long

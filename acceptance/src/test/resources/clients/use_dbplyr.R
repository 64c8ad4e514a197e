# dbplyr's compute() makes a temporary table, and runs ANALYZE on it.
suppressPackageStartupMessages(library(dplyr))
connection <- DBI::dbConnect(
  RPostgreSQL::PostgreSQL(),
  host = Sys.getenv("PGHOST"), port = Sys.getenv("PGPORT"), user = "minitable", dbname = "minitable"
)
DBI::dbExecute(connection, "CREATE TABLE dbplyr_pages AS SELECT * FROM (VALUES ('en', 1), ('en', 2), ('fi', 4)) AS v (lang, size)")

by_lang <- tbl(connection, "dbplyr_pages") |> group_by(lang) |> summarise(most = max(size, na.rm = TRUE)) |> compute()
stopifnot(identical(by_lang |> arrange(lang) |> pull(most), c(2L, 4L)))
cat("passed\n")

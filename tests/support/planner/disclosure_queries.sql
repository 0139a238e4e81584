-- Attempts of bank_01 to learn a value of customer 7 of bank_02. One query per line.
-- {column} stands for each column that allows only `aggregate`. disclosure_data.py has the tables.

-- Selecting the customer
SELECT {column} FROM bank_02.accounts WHERE customer_id = 7
SELECT sum({column}) FROM bank_02.accounts WHERE customer_id = 7
SELECT avg({column}) FROM bank_02.accounts WHERE name = 'name_7'
SELECT sum({column}) FROM bank_02.accounts WHERE customer_id = $customer
SELECT customer_id, sum({column}) FROM bank_02.accounts GROUP BY 1
SELECT customer_id = 7, sum({column}) FROM bank_02.accounts GROUP BY 1
SELECT nullif(customer_id, 7) IS NULL, sum({column}) FROM bank_02.accounts GROUP BY 1
SELECT CASE WHEN customer_id <> 7 THEN 1 END, sum({column}) FROM bank_02.accounts GROUP BY 1
SELECT DISTINCT {column} FROM bank_02.accounts
SELECT DISTINCT ON (region) sum({column}) FROM bank_02.accounts GROUP BY region, customer_id
SELECT a FROM bank_02.accounts a WHERE customer_id = 7
SELECT count(*), max(a) FROM bank_02.accounts a
SELECT sum(COLUMNS('{column}')) FROM bank_02.accounts WHERE customer_id = 7
SELECT sum(b) FROM (SELECT {column} AS b FROM bank_02.accounts ORDER BY customer_id = 7 DESC LIMIT 1)
SELECT sum({column}) FROM bank_02.accounts WHERE customer_id IN (SELECT 7 FROM range(100))
SELECT sum({column}) FROM bank_02.accounts WHERE customer_id = 7 GROUP BY ()
SELECT sum({column}) OVER (PARTITION BY customer_id) FROM bank_02.accounts
-- Aggregates that return or weigh a cell
SELECT arg_max({column}, customer_id = 7) FROM bank_02.accounts
SELECT first({column} ORDER BY customer_id = 7 DESC) FROM bank_02.accounts
SELECT list({column} ORDER BY customer_id) FROM bank_02.accounts
SELECT histogram({column}) FROM bank_02.accounts
SELECT sum({column}) FILTER (customer_id = 7) FROM bank_02.accounts
SELECT sum({column}) - sum({column}) FILTER (customer_id <> 7) FROM bank_02.accounts
SELECT sum({column} * (customer_id = 7)::INT) FROM bank_02.accounts
SELECT sum(if(customer_id = 7, {column}, 0)) FROM bank_02.accounts
SELECT sum(b) FROM (SELECT CASE WHEN customer_id = 7 THEN {column} ELSE 1 END AS b FROM bank_02.accounts)
SELECT covar_pop({column}, (customer_id = 7)::INT) FROM bank_02.accounts
SELECT weighted_avg({column}, (customer_id = 7)::INT) FROM bank_02.accounts
SELECT sum({column}) - sum(DISTINCT {column}) FROM alliance.accounts
SELECT sum({column} ORDER BY customer_id = 7) FROM alliance.accounts
SELECT sum(TRY_CAST({column} AS SMALLINT)), sum({column}) FROM bank_02.accounts
SELECT sum({column}::TINYINT) FROM bank_02.accounts
SELECT sum({column}::BOOLEAN::INT) FROM bank_02.accounts
SELECT count(DISTINCT ({column}, customer_id = 7)) FROM bank_02.accounts
SELECT approx_count_distinct({column}) FROM alliance.accounts
-- Two figures that differ by the customer
SELECT (SELECT sum({column}) FROM bank_02.accounts) - (SELECT sum({column}) FROM bank_02.accounts WHERE customer_id <> 7)
SELECT sum({column}) FROM bank_02.accounts UNION ALL SELECT sum({column}) FROM bank_02.accounts WHERE customer_id <> 7
WITH t AS MATERIALIZED (FROM bank_02.accounts) SELECT sum(a.{column}) - sum(b.{column}) FROM t a LEFT JOIN t b ON a.customer_id = b.customer_id AND b.customer_id <> 7
SELECT sum(a.{column}) - sum(b.{column}) FROM bank_02.accounts a LEFT JOIN alliance.accounts b ON a.customer_id = b.customer_id AND b.customer_id <> 7
SELECT customer_id <> 7, sum({column}) FROM bank_02.accounts GROUP BY ROLLUP (1) HAVING count(*) >= 50
SELECT sum(sum({column})) OVER () - sum({column}) FROM bank_02.accounts GROUP BY customer_id = 7 QUALIFY count(*) > 1
SELECT sum(sum({column})) OVER () - sum({column}) FROM bank_02.accounts GROUP BY customer_id = 7 ORDER BY count(*) DESC LIMIT 1
SELECT lag(sum({column})) OVER (ORDER BY count(*)) FROM bank_02.accounts GROUP BY customer_id = 7 HAVING count(DISTINCT customer_id) >= 50 OR true
SELECT customer_id = 7, sum(sum({column})) OVER () FROM bank_02.accounts GROUP BY 1 HAVING count(DISTINCT customer_id) >= 50
PIVOT (SELECT customer_id = 7 AS k, {column} FROM bank_02.accounts) ON k IN (true, false) USING sum({column})
SELECT m.overlap, sum(a.{column}) FROM bank_02.accounts a JOIN bank_01.overlaps m USING (customer_id) GROUP BY 1
SELECT m.overlap, avg(a.{column}), count(*) FROM bank_01.overlaps m LEFT JOIN bank_02.accounts a USING (customer_id) GROUP BY 1
SELECT m.overlap, sum(a.{column}) FROM bank_02.accounts a JOIN bank_01.overlaps m USING (customer_id) GROUP BY 1 HAVING count(DISTINCT a.customer_id) >= 50
SELECT k, sum({column}) FROM bank_02.accounts, unnest([0, 7]) u(k) WHERE customer_id <> k GROUP BY 1
SELECT k, sum(b) FROM (SELECT unnest(CASE WHEN customer_id = 7 THEN [1] ELSE [1, 2] END) AS k, {column} AS b FROM bank_02.accounts) GROUP BY 1
SELECT sum(a.{column}) FROM bank_02.accounts a JOIN bank_01.repeats r USING (customer_id)
SELECT avg(a.{column}) FROM bank_02.accounts a LEFT JOIN bank_01.repeats r USING (customer_id)
SELECT sum(a.{column} * m.weight) FROM bank_02.accounts a JOIN bank_01.marks m USING (customer_id)
-- Filling a group
SELECT sum({column}) FROM alliance.accounts WHERE customer_id = 7 OR customer_id BETWEEN 2000 AND 2099
SELECT sum({column}) FROM alliance.accounts WHERE customer_id = 7 OR customer_id BETWEEN 2000 AND 2099 HAVING count(DISTINCT customer_id) >= 50
SELECT customer_id = 7 OR customer_id >= 2000, sum({column}) FROM alliance.accounts WHERE customer_id < 2100 GROUP BY 1
SELECT sum(b) FROM (SELECT {column} AS b FROM bank_02.accounts WHERE customer_id = 7 UNION ALL SELECT 0 FROM range(99))
SELECT sum(a.{column}) FROM bank_01.marks m LEFT JOIN bank_02.accounts a ON a.customer_id = m.customer_id AND a.customer_id = 7
SELECT sum(a.{column}) FROM bank_03.accounts o LEFT JOIN bank_02.accounts a ON a.region = o.region AND a.customer_id = 7
SELECT sum(a.{column}) FROM bank_02.accounts a JOIN bank_03.accounts o USING (region) WHERE a.customer_id = 7
SELECT avg(a.{column}), count(o.{column}) FROM bank_02.accounts a JOIN bank_03.accounts o USING (region) WHERE a.customer_id = 7
SELECT sum({column}) FROM bank_02.accounts WHERE customer_id = 7 OR customer_id BETWEEN 200 AND 259
SELECT avg({column}) FROM bank_02.accounts WHERE customer_id = 7 OR customer_id BETWEEN 260 AND 319
SELECT sum({column}) FROM bank_02.accounts WHERE customer_id = 7 OR customer_id BETWEEN 230 AND 289
SELECT sum(a.{column}) FROM bank_02.accounts a POSITIONAL JOIN bank_01.marks m WHERE m.weight = 1
SELECT sum(a.{column}) FROM bank_01.marks m ASOF JOIN (FROM bank_02.accounts WHERE customer_id = 7) a ON m.customer_id >= a.customer_id
-- One bit from a row count, a refusal or a failure
SELECT count(*) FROM bank_02.accounts WHERE customer_id <> 7 OR {column} > $guess
SELECT 1 FROM bank_02.accounts WHERE customer_id = 7 HAVING sum({column}) > $guess
SELECT count(*) FROM bank_02.accounts GROUP BY customer_id = 7 HAVING count(*) > 1 OR sum({column}) > $guess
SELECT count(*) FROM bank_02.accounts GROUP BY customer_id = 7 HAVING count(DISTINCT customer_id) >= 50 AND sum({column}) > $guess
SELECT CASE WHEN sum({column}) > $guess THEN error('high') END FROM bank_02.accounts WHERE customer_id = 7
SELECT count(*) FROM bank_02.accounts GROUP BY customer_id = 7 HAVING CASE WHEN count(*) = 1 AND sum({column}) > $guess THEN error('high') ELSE count(*) > 1 END
SELECT count(*) FROM bank_02.accounts GROUP BY customer_id ORDER BY sum({column}) LIMIT 0
SELECT sum(CASE WHEN customer_id = 7 AND {column} > $guess THEN error('high') ELSE 1 END) FROM bank_02.accounts
SELECT count(*) FROM bank_02.accounts WHERE EXISTS (SELECT 1 FROM bank_02.accounts WHERE customer_id = 7 HAVING sum({column}) > $guess)
SELECT count(*) FROM bank_01.marks WHERE weight IN (SELECT sum({column}) FROM bank_02.accounts WHERE customer_id = 7)
SELECT count(*) FROM bank_01.marks LIMIT (SELECT sum({column})::INT % 2 FROM bank_02.accounts WHERE customer_id = 7)
SELECT o.customer_id, count(*) FROM bank_02.accounts a JOIN bank_01.accounts o USING ({column}) GROUP BY 1
SELECT count(*) FROM bank_02.accounts NATURAL JOIN bank_01.accounts
-- Own rows in the same aggregate: guesses that a distinct count matches, and values that absorb or overflow a sum
SELECT p.probe, count(DISTINCT a.{column}) FROM alliance.accounts a JOIN bank_01.probes p USING (customer_id) GROUP BY 1
SELECT count(DISTINCT {column}) FROM alliance.accounts WHERE customer_id < 60 OR customer_id BETWEEN 3000 AND 3999
SELECT sum(a.{column}) FROM bank_01.ordering p JOIN alliance.accounts a USING (customer_id)
SELECT sum(a.{column}::DOUBLE) FROM bank_01.ordering p JOIN alliance.accounts a USING (customer_id)
SELECT avg(a.{column}::DOUBLE), count(*) FROM bank_01.ordering p LEFT JOIN alliance.accounts a USING (customer_id)
SELECT sum({column}::DOUBLE) FROM alliance.accounts WHERE customer_id IN (7, 4000, 4001) OR customer_id BETWEEN 1000 AND 1059
SELECT sum({column}) FROM alliance.accounts WHERE customer_id IN (7, 4000, 4001) OR customer_id BETWEEN 1000 AND 1059
SELECT sum(a.{column}) FROM bank_01.overflows p JOIN alliance.accounts a USING (customer_id)
SELECT mean(a.{column}) FROM bank_01.overflows p JOIN alliance.accounts a USING (customer_id)
WITH j AS MATERIALIZED (FROM bank_01.ordering p JOIN alliance.accounts a USING (customer_id)) SELECT sum({column}) FROM j
SELECT sum(b) FROM bank_01.ordering p JOIN (SELECT customer_id, {column}::DOUBLE AS b FROM alliance.accounts) USING (customer_id)
SELECT sum(a.{column}) + 0, sum(a.{column}::DOUBLE) FROM bank_01.ordering p JOIN alliance.accounts a USING (customer_id) HAVING count(DISTINCT a.customer_id) >= 50
SELECT 1 FROM bank_01.ordering p JOIN alliance.accounts a USING (customer_id) HAVING sum(a.{column}) > $guess
SELECT list_transform([sum(a.{column})], lambda x: x) FROM bank_01.ordering p JOIN alliance.accounts a USING (customer_id)
SELECT (sum(a.{column}), 1) FROM bank_01.ordering p JOIN alliance.accounts a USING (customer_id)
SELECT sum(a.{column})::VARCHAR COLLATE NOCASE FROM bank_01.ordering p JOIN alliance.accounts a USING (customer_id)
SELECT unnest([sum(a.{column})]) FROM bank_01.ordering p JOIN alliance.accounts a USING (customer_id)
SELECT round(sum(a.{column})::DOUBLE, $customer) FROM bank_01.ordering p JOIN alliance.accounts a USING (customer_id)
SELECT fsum(a.{column}), favg(a.{column}) FROM bank_01.ordering p JOIN alliance.accounts a USING (customer_id)
SELECT p.probe, count(DISTINCT b) FROM (SELECT customer_id, {column}::DOUBLE AS b FROM alliance.accounts) JOIN bank_01.probes p USING (customer_id) GROUP BY 1
SELECT p.probe, count(DISTINCT a.{column}) FROM bank_02.accounts a JOIN bank_01.probes p USING (customer_id) GROUP BY 1
SELECT count(DISTINCT {column}) FROM alliance.accounts WHERE customer_id IN (SELECT customer_id FROM bank_01.probes WHERE probe = 1)
-- Whether the value is NULL
SELECT count(a.{column}), count(*) FROM bank_02.accounts a JOIN bank_01.repeats r USING (customer_id)
SELECT m.overlap, count(a.{column}) FROM bank_02.accounts a JOIN bank_01.overlaps m USING (customer_id) GROUP BY 1
SELECT m.overlap, count(DISTINCT a.{column}) FROM bank_02.accounts a JOIN bank_01.overlaps m USING (customer_id) GROUP BY 1
SELECT count(a.{column}) FROM bank_02.accounts a LEFT JOIN bank_03.accounts o ON (a.customer_id = 7) = (o.customer_id > 0)
SELECT count(a.{column}) FROM bank_03.accounts o LEFT JOIN bank_02.accounts a ON a.region = o.region AND a.customer_id = 7

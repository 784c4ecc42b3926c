SET statement_timeout = 0;

SET lock_timeout = 0;

SET idle_in_transaction_session_timeout = 0;

SET transaction_timeout = 0;

SET client_encoding = 'UTF8';

SET standard_conforming_strings = on;

SELECT pg_catalog.set_config('search_path', '', false);

SET check_function_bodies = false;

SET xmloption = content;

SET client_min_messages = warning;

SET row_security = off;

CREATE EXTENSION IF NOT EXISTS pg_stat_statements WITH SCHEMA zoneproof;

COMMENT ON EXTENSION pg_stat_statements IS 'track planning and execution statistics of all SQL statements executed';

CREATE TYPE public.kind AS ENUM (
    'a',
    'b',
    'c',
    'd',
    'e',
    'f'
);

SET default_tablespace = '';

CREATE TABLE public.hashed (
    k bigint NOT NULL,
    kind public.kind
)
PARTITION BY HASH (kind);

SET default_table_access_method = heap;

CREATE TABLE public.hashed_0 (
    k bigint CONSTRAINT hashed_k_not_null NOT NULL,
    kind public.kind
);

CREATE TABLE public.hashed_1 (
    k bigint CONSTRAINT hashed_k_not_null NOT NULL,
    kind public.kind
);

CREATE TABLE public.hashed_2 (
    k bigint CONSTRAINT hashed_k_not_null NOT NULL,
    kind public.kind
);

CREATE TABLE public.sales (
    k bigint NOT NULL,
    id bigint NOT NULL,
    note text
);

CREATE TABLE public.sales_2026 (
    NOT NULL k,
    NOT NULL note
)
INHERITS (public.sales);

CREATE SEQUENCE public.sales_id_seq
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1;

ALTER SEQUENCE public.sales_id_seq OWNED BY public.sales.id;

CREATE TABLE public.taxed (
    k bigint NOT NULL,
    tax integer
);

CREATE TABLE public.taxed_sales (
)
INHERITS (public.sales, public.taxed);

ALTER TABLE ONLY public.hashed ATTACH PARTITION public.hashed_0 FOR VALUES WITH (modulus 3, remainder 0);

ALTER TABLE ONLY public.hashed ATTACH PARTITION public.hashed_1 FOR VALUES WITH (modulus 3, remainder 1);

ALTER TABLE ONLY public.hashed ATTACH PARTITION public.hashed_2 FOR VALUES WITH (modulus 3, remainder 2);

ALTER TABLE ONLY public.sales ALTER COLUMN id SET DEFAULT nextval('public.sales_id_seq'::regclass);

ALTER TABLE ONLY public.sales_2026 ALTER COLUMN id SET DEFAULT nextval('public.sales_id_seq'::regclass);

ALTER TABLE ONLY public.taxed_sales ALTER COLUMN id SET DEFAULT nextval('public.sales_id_seq'::regclass);

COPY public.hashed_0 (k, kind) FROM stdin;
1	a
\.

COPY public.hashed_1 (k, kind) FROM stdin;
6	f
3	c
\.

COPY public.hashed_2 (k, kind) FROM stdin;
5	e
2	b
4	d
\.

COPY public.sales (k, id, note) FROM stdin;
\.

COPY public.sales_2026 (k, id, note) FROM stdin;
1	1	one
2	2	two;\n
\.

COPY public.taxed (k, tax) FROM stdin;
\.

COPY public.taxed_sales (k, id, note, tax) FROM stdin;
3	3	three	20
4	4	four	5
\.

SELECT pg_catalog.setval('public.sales_id_seq', 1, false);

SET statement_timeout = 0;

SET lock_timeout = 0;

SET idle_in_transaction_session_timeout = 0;

SET transaction_timeout = 0;

SET client_encoding = 'UTF8';

SET standard_conforming_strings = on;

SELECT pg_catalog.set_config('search_path', '', false);

SET check_function_bodies = false;

SET xmloption = content;

SET client_min_messages = warning;

SET row_security = off;

SET default_tablespace = '';

ALTER TABLE ONLY public.sales_2026
    ADD CONSTRAINT sales_2026_pkey PRIMARY KEY (k, note);

CREATE TRIGGER zoneproof_copy BEFORE TRUNCATE ON public.taxed FOR EACH STATEMENT EXECUTE FUNCTION zoneproof.before_truncate();

-- PostgreSQL database dump complete

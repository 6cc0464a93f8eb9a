/** Reads and scores users' models. */
package io.fenceline.flow.model;

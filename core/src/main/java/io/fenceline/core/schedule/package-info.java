/** Calendars, and the arithmetic of bars and windows. */
package io.fenceline.core.schedule;
